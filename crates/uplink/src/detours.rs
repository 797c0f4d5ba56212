//! Finds a way to a member that this gateway can't reach, while the rest of the cluster can: through another member.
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

struct Doubt {
    /// When the last probe counts as lost.
    deadline: Instant,
    via: Option<Address>,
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

    /// Whether the doubt is new, so that a probe is due. If there was a detour, the next is tried.
    pub fn doubt(&mut self, member: &Address, members: &[Address], now: Instant) -> bool {
        let is_new = !self.doubts.contains_key(member);
        if is_new {
            self.doubts.insert(member.clone(), Doubt { deadline: now + FIRST_PROBE_WAIT, via: None });
        } else {
            self.divert(member, members);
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
    pub fn divert(&mut self, member: &Address, members: &[Address]) {
        let sound: Vec<_> = members.iter().filter(|other| !self.doubts.contains_key(*other)).collect();
        self.turn += 1;
        let via = self.turn.checked_rem(sound.len()).map(|index| sound[index].clone());
        if let Some(doubt) = self.doubts.get_mut(member) {
            via.iter().for_each(|via| tracing::warn!(%member, %via, "can't reach a worker; asking it through another"));
            doubt.via = via;
        }
    }

    /// Forgets all that concerns a worker that is no longer a member.
    pub fn retain(&mut self, is_member: impl Fn(&Address) -> bool) {
        self.doubts.retain(|member, doubt| is_member(member) && doubt.via.as_ref().is_none_or(&is_member));
    }
}
