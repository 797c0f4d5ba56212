# 2541: Numbers as timestamps

## The problem

Any number for a timestamp was taken as milliseconds. Unix seconds became January 1970, microseconds the year 58979, and `20270104083000` the year 2612.
All three were acknowledged.

## The options

| Option | Why not, or why |
| --- | --- |
| Guess the unit from each number's size | It is right for times of our days, and silently wrong for a birthday in milliseconds. One column could mix units. |
| Refuse all numbers without a declared unit | It breaks every producer that followed the manual. |
| Accept milliseconds from 1980 to 2200, and have the table declare anything else (chosen) | No time of our days in another unit falls in that range, and neither does a date written with 8, 12 or 14 digits. |

The price is that milliseconds before 1980, including 0, now need `timestamp_unit = 'milliseconds'`. A table from an older store gets no unit, so that it is safe too.

A declared unit still refuses years after 9999. Otherwise a table of seconds would take milliseconds in the same silence.

The unit belongs to the table and not to the request, since a Kafka topic has no request. Changing it counts as an alteration, so a batch that was decoded
in the old unit is decoded again.
