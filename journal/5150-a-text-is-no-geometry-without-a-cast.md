# 5150: A text is no geometry without a cast

**The problem.** A followed `geography` is `text` here if its table comes from format 4, or if its SRID is not 4326. PostGIS casts `text` to `geometry` implicitly, and we had copied that.
So a query that was right in the source measured in degrees here, with no error. `ST_Distance` from `POINT(1 1)` to `POINT(0 0)` gave 1.41 in place of 156,900, and `ST_DWithin(a, b, 500)` would match every pair on earth.

| Option | Why not |
| --- | --- |
| Say so in the manual | The wrong answer comes with the defaults. |
| Make the column a `geography` in the upgrade | Its views would change, and it does not help with other SRIDs. |
| Refuse only text that comes from a followed table | A view or an expression loses that knowledge. |
| **The cast is allowed only in an assignment** | |

Quoted constants, parameters and `INSERT .. SELECT` work as before. A text that a query computes now needs `::geometry`, which PostGIS accepts too, and the error says so.

## What else was tried

All of this ran on real processes, beside PostGIS 3.6.3.

- 116 views had inner, outer, semi, anti and lateral joins on twelve conditions, with NULL and empty shapes, distances from columns, the date line and the poles. They were compared after a new worker, a killed one, replacements, a restart and a restore.
  The only differences that we traced were two points at one pole with different longitudes. We have them within 0 m on the sphere, and PostGIS does not. The same condition as a filter over all pairs gave the join's rows.
- Of 9,096 pairs of a shape and one that PostGIS derived from it, such as its intersection with another, `ST_Covers` and `ST_Contains` differed for two. Exact fractions show a corner outside in both, so our answer stays.
- Policies, live queries, a sink, a stopped table, forked joins with a hot key, and fences of 35,000 points gave the right rows.
- A curve in a followed `geometry` holds up all tables of its source, and the status names it. They went on without loss once its row was deleted.
