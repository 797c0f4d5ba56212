# Prometheus's checker of metrics and of alerting rules.
command -v promtool >/dev/null || once promtool from_debian prometheus
