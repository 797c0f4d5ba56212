//! Warns a sender of what was stored as the interface says, but may not have been meant.

use std::collections::BTreeSet;

use crate::Format;

/// How many names a warning lists.
const LISTED_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Doubts {
    /// The first few fields that are for no column.
    ignored: Vec<String>,
    pub notices: BTreeSet<&'static str>,
}

impl Doubts {
    pub fn ignored(&mut self, field: &str) {
        let field = freshet_plan::cut_name(field);
        if self.ignored.len() <= LISTED_MAX && !self.ignored.iter().any(|other| other == field) {
            self.ignored.push(field.to_owned());
        }
    }

    pub fn has_ignored(&self) -> bool {
        !self.ignored.is_empty()
    }

    /// `missing` are the columns for which no row had a field, and `stored` is what they got.
    /// They are named if some field was ignored, which may be
    /// one of them under another name, or if a header leaves them out of rows that replace others. JSON's writers often
    /// leave out what is NULL, so there that alone is no sign of a mistake.
    pub fn warning(&self, (missing, stored): (&[&str], &str), replaces: bool, format: Format) -> Option<String> {
        let mut parts = Vec::new();
        if !missing.is_empty()
            && (!self.ignored.is_empty() || replaces && !matches!(format, Format::Ndjson | Format::Json))
        {
            let erased = if replaces { " in place of any earlier value" } else { "" };
            parts.push(format!("no field was found for {}, so {stored} was stored{erased}", listed(missing)));
            parts.extend(
                (!self.ignored.is_empty()).then(|| format!("no column was found for {}", listed(&self.ignored))),
            );
        }
        parts.extend(self.notices.iter().map(|notice| notice.to_string()));
        (!parts.is_empty()).then(|| parts.join("; "))
    }
}

fn listed(names: &[impl AsRef<str>]) -> String {
    let shown = Vec::from_iter(names.iter().take(LISTED_MAX).map(|name| format!("\"{}\"", name.as_ref())));
    shown.join(", ") + if names.len() > LISTED_MAX { " and more" } else { "" }
}
