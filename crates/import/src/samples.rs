//! Random values of the frozen types, with which the tests show that every one is converted.

use arbitrary::{Arbitrary, Unstructured};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ImportError;
use crate::tree::Tree;

/// Between them, these have every field and every variant of `T`.
pub fn samples<T: for<'a> Arbitrary<'a>>(count: u64) -> impl Iterator<Item = T> {
    (0..count).map(|seed| {
        let mut bytes = vec![0; 20_000];
        SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
        T::arbitrary(&mut Unstructured::new(&bytes)).unwrap()
    })
}

#[track_caller]
pub fn all_convert<Old: for<'a> Arbitrary<'a>, New>(convert: impl Fn(&Old) -> Result<New, ImportError>) {
    for sample in samples(2000) {
        if let Err(error) = convert(&sample) {
            panic!("{error}\nSay in crates/import/src/convert.rs what an old store gets.");
        }
    }
}

pub fn is_encoded_alike<Old: for<'a> Arbitrary<'a> + Serialize, New: Serialize + DeserializeOwned>() {
    for old in samples::<Old>(2000) {
        let new: New = Tree::of(&old).into_type().unwrap();
        assert!(postcard::to_stdvec(&old) == postcard::to_stdvec(&new), "{}", std::any::type_name::<New>());
    }
}
