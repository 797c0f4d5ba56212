//! `to_char` of numbers, with templates such as `FM$999,990.00`.

use std::str::FromStr;

use super::Builtin;
use crate::error::quoted;
use crate::eval::kernel::{Float4, Float8, Int4, Int8, Parsed, Text, VarNumeric};
use crate::{BigDecimal, Code, Error, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    partial "to_char"(x: Int4, template: Parsed<Template>) -> Text = template.print(BigDecimal::integer(x))?;
    partial "to_char"(x: Int8, template: Parsed<Template>) -> Text = template.print(BigDecimal::integer(x))?;
    partial "to_char"(x: VarNumeric, template: Parsed<Template>) -> Text = template.print(x)?;
    partial "to_char"(x: Float4, template: Parsed<Template>) -> Text = template.print_float(x.into(), f32::DIGITS)?;
    partial "to_char"(x: Float8, template: Parsed<Template>) -> Text = template.print_float(x, f64::DIGITS)?;
};

#[derive(Clone)]
pub(super) struct Template {
    prefix: String,
    /// The part of the template before the decimal point, which consists of `9`, `0` and `,`.
    whole: String,
    /// The part after the decimal point, which consists of `9` and `0`. `None` if there is no point.
    fraction: Option<String>,
    suffix: String,
    /// Whether the result is padded to the template's width, which the prefix `FM` turns off.
    padded: bool,
}

impl FromStr for Template {
    type Err = Error;

    fn from_str(template: &str) -> Result<Self> {
        let upper = template.to_ascii_uppercase();
        let text = upper.trim_start_matches("FM").replace('G', ",").replace('D', ".");
        let is_decoration = |c: char| "$%€£ ".contains(c);
        let (body, number) = (text.trim_start_matches(is_decoration), text.trim_matches(is_decoration));
        let (whole, fraction) =
            number.split_once('.').map_or((number, None), |(whole, fraction)| (whole, Some(fraction)));
        let is_valid = whole.starts_with(['9', '0'])
            && whole.chars().all(|c| "90,".contains(c))
            && fraction.is_none_or(|fraction| fraction.len() <= 18 && fraction.chars().all(|c| "90".contains(c)));
        if !is_valid {
            return Err(Code::NotSupported.error(format!("unsupported template for a number: {}", quoted(template))));
        }
        Ok(Self {
            prefix: text[..text.len() - body.len()].to_owned(),
            whole: whole.to_owned(),
            fraction: fraction.map(str::to_owned),
            suffix: body[number.len()..].to_owned(),
            padded: !upper.starts_with("FM"),
        })
    }
}

impl Template {
    fn places(&self) -> usize {
        self.fraction.as_ref().map_or(0, String::len)
    }

    pub fn print(&self, value: BigDecimal) -> Result<String> {
        Ok(self.lay_out(&value.round(self.places() as i32).to_string()))
    }

    /// Leaves out the places beyond the float's reliable `digits`.
    pub fn print_float(&self, value: f64, digits: u32) -> Result<String> {
        Code::NotSupported.unless(value.is_finite(), "to_char needs a finite number")?;
        let places = (digits as usize).saturating_sub(format!("{:.0}", value.abs()).len());
        if places >= self.places() {
            return Ok(self.lay_out(&format!("{value:.*}", self.places())));
        }
        let (number, fraction) =
            (format!("{value:.places$}"), self.fraction.as_ref().map(|it| it[..places].to_owned()));
        // The point goes with the last place, unless the number does not fit.
        let fits = number.trim_start_matches('-').len() <= self.whole.replace(',', "").len();
        Ok(Self { fraction: fraction.filter(|_| !fits || places > 0), ..self.clone() }.lay_out(&number))
    }

    /// PostgreSQL ends a number before a point that has no places after it, unless the number does not fit.
    pub fn without_bare_point(&self, mut printed: String) -> String {
        if self.fraction.as_deref() == Some("") && !printed.contains('#') {
            printed.truncate(printed.rfind('.').unwrap_or(printed.len()));
        }
        printed
    }

    /// Formats a number's text, which must already have as many decimal places as the template.
    fn lay_out(&self, number: &str) -> String {
        let magnitude = number.trim_start_matches('-');
        let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        let slots = self.whole.replace(',', "");
        let fits = whole.len() <= slots.len();

        // Leading zeros show from the first `0` of the template on, and trailing ones up to its last.
        let places = self.fraction.as_deref().unwrap_or("");
        let least_places = if self.padded { places.len() } else { places.rfind('0').map_or(0, |last| last + 1) };
        let fraction = &fraction[..fraction.trim_end_matches('0').len().max(least_places)];
        let least_digits = slots.find('0').map_or(usize::from(fraction.is_empty()), |first| slots.len() - first);
        let (whole, fraction) = match fits {
            true => (pad(whole.trim_start_matches('0'), "0", least_digits), fraction.to_owned()),
            false => ("#".repeat(slots.len()), "#".repeat(places.len())),
        };

        let (mut digits, mut reversed) = (whole.chars().rev().peekable(), Vec::new());
        for slot in self.whole.chars().rev() {
            reversed.extend(if slot == ',' { digits.peek().map(|_| ',') } else { digits.next() });
        }
        if number.starts_with('-') {
            reversed.push('-');
        }
        let whole: String = reversed.into_iter().rev().collect();
        let (width, point) =
            (if self.padded { self.whole.len() + 1 } else { 0 }, self.fraction.as_ref().map_or("", |_| "."));
        format!("{}{}{point}{fraction}{}", self.prefix, pad(&whole, " ", width), self.suffix)
    }
}

/// Pads ASCII text on the left. `format!` would panic for a width of over 65,535.
fn pad(text: &str, fill: &str, width: usize) -> String {
    fill.repeat(width.saturating_sub(text.len())) + text
}
