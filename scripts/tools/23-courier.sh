# What Courier's generator needs, for the cases in audit/cases/dashboards.py.
once numpy-2.4.6 from_pypi 'numpy==2.4.6'
once pyarrow-27.0.0 from_pypi 'pyarrow==27.0.0'
