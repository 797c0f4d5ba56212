//! A client's local copy of some views. It checks each message against what it holds, and reports any inconsistency as
//! a [`Breach`].

use std::collections::{BTreeMap, btree_map::Entry};

use crate::{Column, Delta, Epoch, Message, Row, Snapshot, ViewError};

/// Describes a message that violates the interface's promises.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Breach(pub String);

/// The subscribed views, all at one epoch.
#[derive(Clone, Debug, Default)]
pub struct Replica {
    epoch: Option<Epoch>,
    views: BTreeMap<String, View>,
    is_lenient: bool,
}

/// The local copy of one view.
#[derive(Clone, Debug)]
pub struct View {
    pub columns: Vec<Column>,
    /// The view's error, if it is in error. It then has no rows.
    pub error: Option<ViewError>,
    key: Option<Vec<usize>>,
    /// Each row and its number of copies, by its key as JSON.
    rows: BTreeMap<String, (Row, usize)>,
    is_lenient: bool,
}

impl Replica {
    /// A copy that allows for different rows with the same JSON, as with NULL and JSON's null. The default one takes a
    /// change that it can't see for a [`Breach`]. Nor does it take a snapshot of a lower epoch for one, which a restored
    /// cluster may send.
    pub fn lenient() -> Replica {
        Replica { is_lenient: true, ..Replica::default() }
    }

    /// The epoch that is held, once a snapshot has come.
    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    /// The views, by name.
    pub fn views(&self) -> &BTreeMap<String, View> {
        &self.views
    }

    /// Applies the next message of the subscription. After an error, the copy can't be relied on.
    pub fn apply(&mut self, message: &Message) -> Result<(), Breach> {
        let may_go_back = self.is_lenient && matches!(message, Message::Snapshot { .. });
        match (message, self.epoch) {
            (Message::End { .. }, _) => return Ok(()),
            (_, Some(held)) if message.epoch() < held && !may_go_back => {
                return Err(Breach(format!("epoch {} came after epoch {held}", message.epoch())));
            }
            (Message::Snapshot { views, .. }, _) => {
                let views = views
                    .iter()
                    .map(|(name, view)| Ok((name.clone(), View::new(view, self.is_lenient).map_err(within(name))?)));
                self.views = views.collect::<Result<_, Breach>>()?;
            }
            (_, None) => return Err(Breach("the stream does not begin with a snapshot".into())),
            (Message::Progress { .. }, Some(_)) => {}
            (Message::Delta { after, epoch, views, .. }, Some(held)) => {
                if *after != held || epoch == after {
                    return Err(Breach(format!("a delta from epoch {after} to {epoch} came at epoch {held}")));
                }
                if views.is_empty() {
                    return Err(Breach(format!("the delta of epoch {epoch} is empty")));
                }
                for (name, delta) in views {
                    let view = self.views.get_mut(name).ok_or_else(|| "it was not in the snapshot".to_owned());
                    view.and_then(|view| view.apply(delta)).map_err(within(name))?;
                }
            }
        }
        self.epoch = Some(message.epoch());
        Ok(())
    }
}

fn within(view: &str) -> impl Fn(String) -> Breach {
    move |what| Breach(format!("view {view}: {what}"))
}

impl View {
    /// The view's rows, in no particular order. A duplicate row is repeated.
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.rows.values().flat_map(|(row, copies)| std::iter::repeat_n(row, *copies))
    }

    fn new(snapshot: &Snapshot, is_lenient: bool) -> Result<View, String> {
        let mut view = View {
            columns: snapshot.columns.clone(),
            error: snapshot.error.clone(),
            key: snapshot.key.clone(),
            rows: BTreeMap::new(),
            is_lenient,
        };
        snapshot.rows.iter().try_for_each(|row| view.put(row))?;
        if view.rows().count() != snapshot.rows.len() && !is_lenient {
            return Err("two rows of the snapshot have the same key".into());
        }
        Ok(view)
    }

    fn apply(&mut self, delta: &Delta) -> Result<(), String> {
        let has_rows = !delta.put.is_empty() || !delta.delete.is_empty();
        if has_rows && (delta.error.is_some() || self.error.is_some()) {
            return Err("it has rows although it is in error".into());
        }
        if let Some(error) = &delta.error {
            self.rows.clear();
            self.error = Some(error.clone());
            return Ok(());
        }
        if !has_rows {
            return Err("its delta is empty".into());
        }
        let deleted: Vec<Row> = delta.delete.iter().map(|key| self.delete(key)).collect::<Result<_, _>>()?;
        // Rows are compared by their text, since `0.0` and `-0.0` are equal as values.
        let deleted: std::collections::HashSet<String> = deleted.iter().map(json).collect();
        if let Some(row) = delta.put.iter().find(|row| deleted.contains(&json(row)) && !self.is_lenient) {
            return Err(format!("{} is deleted and put back", json(row)));
        }
        delta.put.iter().try_for_each(|row| self.put(row))
    }

    fn delete(&mut self, key: &Row) -> Result<Row, String> {
        match self.rows.entry(json(key)) {
            Entry::Vacant(_) if self.is_lenient => Ok(Row::new()),
            Entry::Vacant(entry) => Err(format!("{} is deleted but not held", entry.key())),
            Entry::Occupied(entry) if entry.get().1 == 1 => Ok(entry.remove().0),
            Entry::Occupied(mut entry) => {
                entry.get_mut().1 -= 1;
                Ok(entry.get().0.clone())
            }
        }
    }

    fn put(&mut self, row: &Row) -> Result<(), String> {
        if row.len() != self.columns.len() {
            return Err(format!("{} does not have {} columns", json(row), self.columns.len()));
        }
        let Some(key) = &self.key else {
            self.rows.entry(json(row)).or_insert_with(|| (row.clone(), 0)).1 += 1;
            return Ok(());
        };
        let key: Vec<_> = key.iter().map(|&column| row.get(column)).collect();
        match self.rows.insert(json(&key), (row.clone(), 1)) {
            Some((old, _)) if old == *row && json(&old) == json(row) && !self.is_lenient => {
                Err(format!("{} is put but already held", json(row)))
            }
            _ => Ok(()),
        }
    }
}

fn json(values: &impl serde::Serialize) -> String {
    serde_json::to_string(values).expect("JSON values can be written")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What `freshet watch` does on a terminal. Also `watch_mangles_json`.
    #[test]
    fn watch_exits_on_equal_json() {
        let lines = [
            r#"{"type":"snapshot","epoch":1,"lag_ms":0,"views":{"a":{
                "columns":[{"name":"id","type":"integer"},{"name":"doc","type":"jsonb"}],"key":[0],"rows":[[1,null]]}}}"#,
            r#"{"type":"delta","after":1,"epoch":2,"lag_ms":0,"views":{"a":{"put":[[1,null],[2,1e400],[3,[1.10]]]}}}"#,
        ];
        let mut replica = Replica::lenient();
        for line in lines {
            replica.apply(&Message::for_display(serde_json::from_str(line).unwrap()).unwrap()).unwrap();
        }
        let rows: Vec<_> = replica.views()["a"].rows().collect();
        assert_eq!(json(&rows), r#"[[1,null],[2,"1e400"],[3,"[1.10]"]]"#);
    }

    #[test]
    fn a_zero_may_change_its_sign() {
        for (key, delete) in [("null", r#","delete":[[-0.0]]"#), ("[]", "")] {
            let view = format!(r#"{{"columns":[{{"name":"x","type":"real"}}],"key":{key},"rows":[[-0.0]]}}"#);
            let lines = [
                format!(r#"{{"type":"snapshot","epoch":1,"lag_ms":0,"views":{{"a":{view}}}}}"#),
                format!(
                    r#"{{"type":"delta","after":1,"epoch":2,"lag_ms":0,"views":{{"a":{{"put":[[0.0]]{delete}}}}}}}"#
                ),
            ];
            let mut replica = Replica::default();
            for line in lines {
                replica.apply(&serde_json::from_str(&line).unwrap()).unwrap();
            }
            assert_eq!(json(&Vec::from_iter(replica.views()["a"].rows())), "[[0.0]]");
        }
    }

    /// Without `float_roundtrip`, `serde_json` reads both numbers as -14.4.
    #[test]
    fn a_float_may_change_in_its_last_digit() {
        let lines = [
            r#"{"type":"snapshot","epoch":1,"lag_ms":0,
                "views":{"a":{"columns":[{"name":"mean","type":"double precision"}],"key":[],"rows":[[-14.4]]}}}"#,
            r#"{"type":"delta","after":1,"epoch":2,"lag_ms":0,"views":{"a":{"put":[[-14.399999999999999]]}}}"#,
        ];
        let mut replica = Replica::default();
        for line in lines {
            replica.apply(&serde_json::from_str(line).unwrap()).unwrap();
        }
        assert_eq!(json(replica.views()["a"].rows().next().as_ref().unwrap()), "[-14.399999999999999]");
    }
}
