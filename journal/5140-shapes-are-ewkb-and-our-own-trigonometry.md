# 5140: Shapes are stored as EWKB, and measured with our own trigonometry

**The problem.** A port could not be a polygon. Three things about `geometry` and `geography` can never change once they are released: the stored bytes, each function's bits, and whether it can fail. A view retracts a row by computing it again, perhaps on another machine.

## The stored form

| Option | For | Against |
| --- | --- | --- |
| **Little-endian EWKB** | It is PostGIS's text and binary form, so output is a copy. Equal bytes are PostGIS's `=`, which even tells `0` from `-0`. It is read in place. | There is no box in it, so each predicate reads the whole shape. |
| A box before the EWKB, as PostGIS has | A predicate could refuse in constant time. | A join has the box in its key anyway ([5141](5141-a-spatial-join-orders-its-rows-by-their-boxes.md)), and a hit reads every edge in either case. |
| GeoArrow's nested lists | It is columnar. | The row codec, the slices and every operator would need a new kind of column. |

Z and M are kept, because GPS data has altitudes and a followed table must not be altered. The modifier of `geometry(Point, 4326)` is a part of `Type`, as a `numeric`'s precision is, so every reader of text enforces it without knowing of it.

Over HTTP a shape is a string of hexadecimal EWKB. GeoJSON would suit a map better, but it drops M and can't tell SRID 0 from 4326, so two different rows could look alike to a client. `ST_AsGeoJSON(shape)::json` gives it.

## What the libraries do, and what they could not

`geo` gives the exact orientation test, the test of validity and the DE-9IM matrix, and is pinned to one version. It and its dependencies built in 10 s on three cores. These are our own:

- **Geodesics.** `geographiclib-rs` calls the standard library's `sin` and `atan2`, which are the platform's, so two workers could disagree in the last bit and a retraction would miss its row. `spheroid.rs` solves Karney's equations on `libm` in 150 lines. It is within 50 nm of `geographiclib-rs` on 60,000 pairs, a third of them nearly opposite. Vincenty's shorter method does not converge for those.
- **The decoders.** `geozero` and `wkt` were judged by their documentation and not tried. We wanted one writer that enforces every limit for all three formats, with nothing allocated by a stated count, and PostGIS's spellings.
- **Points in polygons.** PostGIS does not give these to GEOS. It uses plain floating point and the winding number, and we do the same, so that a point a rounding error from an edge gets PostGIS's answer.

`geo` can't be interrupted, and a limit on points did not bound its time: a comb of 90,000 edges took over 30 s, where a circle of as many took 1.4 s. So the pairs that its sweep would compare are counted first.

`crates/geo/tests/pinned.rs` has a digest of the functions' bits. It has only run on x86-64.

## What the comparison with PostGIS 3.6.3 found

Each of these was our first guess, and wrong.

| We had | PostGIS |
| --- | --- |
| The distance to an edge from the nearest point on it | From the cross product. They differed in the 14th digit. |
| The standard library's shortest digits | Ryū's, which takes the even digit in a tie: `…212.62`, not `…212.63`. |
| A box around all rings | Around the outer ones. It shows for a polygon at the date line that is cast to `geometry`. |
| A point's distance to the nearest of a polygon's rings | To the ring that keeps it out. It shows for a hole that sticks out. |
| `ST_LineLocatePoint` picks its edge by the distance | By its square, which breaks ties differently. That showed twice in 142,000 calls. |
| A ring that is one point covers that point | It skips edges without a length. |
| Longitude and latitude wrap by themselves | Both wrap if either is out of range, which turns -180 into 180. |
| A geography collection's length counts its lines | It counts its polygons too, and so does its perimeter. |

We did not follow PostGIS where it has no dependable answer. For a geography with an empty member it gave a distance of 0, NULL, 6,279 km in place of 73 m, or an error. It reads memory that it has not set in `ST_LineLocatePoint` of an empty point. When its server crashed in a campaign we blamed those, wrongly: it was GEOS, on a predicate of a collection, which we refuse. The fuzzer sends it none of the three.
Two of 90,670 calls differed on shapes that are not valid. The fuzzer counts those, and the manual says so.

**Not built.** `ST_Buffer` and a geography's `ST_Area` each need more trigonometry that we would have to own. `&&` for geographies compares boxes in three dimensions. Debezium's `{wkb, srid}` objects are refused as malformed GeoJSON.
