# 0680: A replaced view is not called dropped

**How it showed.** A gateway that was cut off from the leader ended the subscribers of a replaced view with `view_dropped`
(`replaced_view_is_called_dropped`).

**Cause.** The workers had let go of the old view. The gateway tried for a second to confirm its catalog, and then went by the stale one.

**Fix.** The stream goes on with `progress` until the gateway has a newer catalog, or the leader confirms that there is none.

**Test.** `replaced_view_is_called_dropped`, in `delivery/tests/it/streams.rs`.

**Cost.** A gateway that is cut off tells of a real drop only when it is back in touch.
