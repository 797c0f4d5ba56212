# PyJWT, which signs the tokens that JWTs and policies are tested with.
once pyjwt-2.10.1 from_pypi 'pyjwt[crypto]==2.10.1'
