# The dashboard check

`checks/dashboard.py` starts Prometheus beside the cluster of `examples/check`, and runs each query over the examples' whole time.
It adds no load or wait of its own.

- A quantile of no observations is NaN, which Prometheus returns as a sample. The check counts only finite values.
- On an idle cluster, the six quantiles and the mean sync time fail, as they should. So do a misspelled metric and a syntax error.
- Placement counters and quantiles of deadlock resolution have no data until such an event, so the dashboard omits them.
- Panels show sums or the top five servers, because 400 lines cannot be read.
- Neither Debian nor conda-forge has Grafana, so the file has not been loaded into one.
