# What reads the sinks' output: the reference library of Standard Webhooks, and Arrow's reader of Parquet.
once standardwebhooks-1.0.0 from_pypi --no-deps standardwebhooks==1.0.0
once pyarrow-27.0.0 from_pypi pyarrow==27.0.0
