# 4161: A `RESUME` that was cut off left its view stopped

**Found by.** An independent test, with the case `cut_off_resume_stops_running_view`.

**How it showed.** The gateway of a `RESUME` was killed, and a view that had only been behind in its fork stayed stopped.

**Cause.** That statement first stops the view, and resumes it with a second catalog. Only the request knew of the second step.

**Fix.** The stop in the catalog says what it is for. Any gateway finishes such a `RESUME` after some seconds, as it does for [a stranded view](3763-a-stranded-view-stayed-stopped.md).

**What remains.** If the gateway dies after the view itself has been resumed, its readers over a retention stay stopped until they are resumed by name.
