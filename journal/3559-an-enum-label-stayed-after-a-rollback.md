# 3559: An enum's label stayed after its renaming was undone

The case `sources.enum_label_stays_after_rollback` found it. A label was renamed and renamed back while no gateway ran, and a row that was written between kept the passing label.

The fingerprint had only the present labels. It now has the `xmin` of each, and of each attribute of a composite type, including the dropped ones. So tables with such types are copied once more after the upgrade.

The test is `replication::stalls::enum_label_stays_after_rollback`.
