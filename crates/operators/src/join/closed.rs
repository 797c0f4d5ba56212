//! Forgets the keys that neither side will change again, such as those of a window that has closed. In a join
//! with periods of validity, it also forgets the left rows whose periods are final, and the periods that have ended.

use freshet_plan::{Comparison, Expr, Function, JoinKey, Type, Value};
use freshet_protocol::Vnode;
use freshet_scalar::Program;
use freshet_state::Tables;

use super::stored::StoredSide;
use super::{Join, LEFT, RIGHT};
use crate::{Forget, Horizon, Slots, StoredInput, Watermarks, watermark_of};

impl Forget for Join {
    /// As [`super::Place::rows`] and [`super::Place::matches`].
    fn slots(&self) -> Slots {
        let unordered_indexes: &[u8] = match [LEFT, RIGHT].map(|side| self.shape.always_needs_order(side)) {
            [false, false] => &[0, 1],
            [false, true] => &[0],
            [true, false] => &[1],
            [true, true] => &[],
        };
        Slots { unordered_indexes, indexes: &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11], bags: &[0, 4], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        let of_key =
            |key: &JoinKey| watermark_of(&key.left, LEFT, watermarks).min(watermark_of(&key.right, RIGHT, watermarks));
        let of_periods = self.shape.period.iter().flat_map(|period| {
            let of_right = watermarks.column(RIGHT, period.end);
            [of_right, of_right.min(watermark_of(&period.time, LEFT, watermarks))]
        });
        self.keys.iter().map(of_key).chain(of_periods).collect()
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        self.slots().remove_closed(tables, vnode, self.shape.sides[LEFT].layout.key(), horizon);
        let Some(period) = &self.shape.period else { return };
        let times = [period.time.clone(), Expr::column(period.kept_end, period.time.ty)];
        for (side, time) in times.into_iter().enumerate() {
            let Some(passed) = horizon[self.keys.len() + side] else { continue };
            let operands = vec![time, Expr::literal(Value::Int(passed), period.time.ty)];
            let is_open = Expr::call(Function::Compare(Comparison::GtEq), operands, Type::Bool);
            StoredSide::open(&self.shape, side, tables).retain(vnode, &Program::compile(&is_open));
        }
    }
}
