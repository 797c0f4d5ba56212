# A certified OpenID provider, and the browser's client for it. The tutorial uses both.
once openid-9.16.1 npm install --silent --prefix "$TOOLS/node" oidc-provider@9.16.1 oidc-client-ts@3.5.0
