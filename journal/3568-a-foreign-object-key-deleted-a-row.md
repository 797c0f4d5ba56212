# 3568: A foreign key that had the column's name deleted a row

The case `foreign_object_key_deletes_row` found it. Orders were keyed by their customers as `{"id": 7}`, and the tombstone `{"id": 1}` deleted order 1.

A key that names its column was trusted, whatever the rows had shown. The evidence now also records that such a key has differed from its row's, and no key is used from then on. Keys of several columns are not compared yet.

The test is `tombstone_has_another_key_than_the_table`.
