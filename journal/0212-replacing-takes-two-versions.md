# 0212: Replacing a view takes two versions of the catalog

**Problem.** A view could only be changed by dropping it, which ended its subscriptions and those of its readers. A table could not be
emptied at all. The new view needs a build, and the old one must be served until that ends.

| option | outcome |
| --- | --- |
| Edit the view's nodes in place | Not built. Its readers' state was computed from the old rows, and may have other columns. |
| One version, in which the old views retire by themselves with the build's last step | Not built. It needs no second step, but it can't be called off: if the new view is stopped in its build, the old one is lost as well. Every reader of the catalog would also need two meanings for each name. |
| **Stage the new views in one version, and swap them in with a second** | Chosen. |

To the planner, the workers and the coordinator, the first version is an ordinary `CREATE` and the second an ordinary `DROP`. None of them
knows of replacement. The catalog holds the request's statements meanwhile. The second step applies them again, with the same ids, and checks
that they make the views that were built. So any gateway can take that step, and the whole request takes effect at one epoch, including the
statements in it that replace nothing.

**`TRUNCATE` is the same thing.** An append-only table's rows can't be retracted: its views have kept only their sums, their minima, or
what the watermark has not passed. So the table is replaced by an empty one with a new id, and its views with it. That also resets the
watermark, drops the late rows and frees the old batches, with no code for any of these.

**Price.**
- A reader of a replaced view is built again even if the columns that it reads have not changed. If it also reads a table with a retention, it
  can't be, and the request is refused.
- The request is planned twice.
- While a swap is pending, other DDL waits, but for `DROP` and `CREATE TABLE`.
- Truncating a small keyed table builds every view that looks it up. `DELETE` is cheaper there.

**What an old name means.** A subscription goes on under the name that it asked for after its view is renamed. But if another view takes that
name, a client who resumes can't say which of the two she holds. We could send a snapshot whenever that is in doubt, but a poller would then get one
on every call for as long as the renamed view exists. So a name has one meaning at each epoch, and subscriptions move to its new bearer.
