# 4056: A renewed JWT goes on with a delta

## Found by
A review of the manual. The guide promised a delta, and the clients asked for a snapshot with every new token.

## Fix
A gateway knows whether two JWTs of one subject see the same rows. So the Python and TypeScript clients ask for a snapshot only if the new token is not a JWT with the same `sub` and `role`.

## Test
The case `renewed_jwt_gets_snapshot`.
