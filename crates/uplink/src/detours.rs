//! Finds a way to a member that this gateway can't reach, while the rest of the cluster can: through another worker.
//!
//! All of a team may be on one machine, so the way may lead through a member of any other team or pool.
//!
//! A member whose answer is overdue is in doubt, and is probed with a question that it refuses at once. Any word from it
//! ends the doubt, so one that is only busy gets no detour, and a link that has healed is used again.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::Address;
use tokio::time::Instant;

/// The first probe has this long before a detour is taken. Being wrong costs only a hop.
const FIRST_PROBE_WAIT: Duration = Duration::from_millis(400);
/// Each later one has this long, on a new connection.
const PROBE_WAIT: Duration = Duration::from_secs(3);
/// A doubt that has lasted this long is a problem for an operator.
const LASTING: Duration = Duration::from_secs(5);

struct Doubt {
    since: Instant,
    /// When the last probe counts as lost.
    deadline: Instant,
    via: Option<Address>,
}

/// The workers that a detour may lead through.
#[derive(Clone, Copy)]
pub(crate) struct Relays<'a> {
    pub members: &'a [Address],
    /// Those of other replicas. They are used only if all members are in doubt.
    pub outsiders: &'a [Address],
}

#[derive(Default)]
pub(crate) struct Detours {
    doubts: BTreeMap<Address, Doubt>,
    /// Members take turns, so that one that is no help is not chosen again and again.
    turn: usize,
}

impl Detours {
    pub fn via(&self, member: &Address) -> Option<&Address> {
        self.doubts.get(member)?.via.as_ref()
    }

    pub fn is_in_doubt(&self, member: &Address) -> bool {
        self.doubts.contains_key(member)
    }

    pub fn is_empty(&self) -> bool {
        self.doubts.is_empty()
    }

    /// The members that have not been heard for long.
    pub fn unreached(&self, now: Instant) -> impl Iterator<Item = &Address> {
        self.doubts.iter().filter(move |(_, doubt)| now - doubt.since > LASTING).map(|(member, _)| member)
    }

    /// Whether the doubt is new, so that a probe is due. If there was a detour, the next is tried.
    pub fn doubt(&mut self, member: &Address, relays: Relays, now: Instant) -> bool {
        let is_new = !self.doubts.contains_key(member);
        if is_new {
            self.doubts.insert(member.clone(), Doubt { since: now, deadline: now + FIRST_PROBE_WAIT, via: None });
        } else {
            self.divert(member, relays);
        }
        is_new
    }

    pub fn heard(&mut self, member: &Address) {
        if self.doubts.remove(member).is_some_and(|doubt| doubt.via.is_some()) {
            tracing::info!(%member, "a worker can be reached again");
        }
    }

    /// Those whose probes are lost. Each is due another.
    pub fn take_silent(&mut self, now: Instant) -> Vec<Address> {
        let silent = self.doubts.iter_mut().filter(|(_, doubt)| now >= doubt.deadline);
        let renew = |(member, doubt): (&Address, &mut Doubt)| {
            doubt.deadline = now + PROBE_WAIT;
            member.clone()
        };
        silent.map(renew).collect()
    }

    /// Chooses a way to a member that is in doubt, if any other is not.
    pub fn divert(&mut self, member: &Address, relays: Relays) {
        let mut sound: Vec<_> = relays.members.iter().filter(|other| !self.is_in_doubt(other)).collect();
        if sound.is_empty() {
            sound.extend(relays.outsiders.iter().filter(|other| !self.is_in_doubt(other)));
        }
        self.turn += 1;
        let via = self.turn.checked_rem(sound.len()).map(|index| sound[index].clone());
        if let Some(doubt) = self.doubts.get_mut(member) {
            via.iter().for_each(|via| tracing::warn!(%member, %via, "can't reach a worker; asking it through another"));
            doubt.via = via;
        }
    }

    /// Forgets all that concerns these former members.
    pub fn forget(&mut self, gone: &[Address]) {
        self.doubts
            .retain(|member, doubt| !gone.contains(member) && doubt.via.as_ref().is_none_or(|via| !gone.contains(via)));
    }
}
