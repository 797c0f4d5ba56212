# The TypeScript compiler, React for the hooks, and what drives the browser.
command -v npm >/dev/null || { echo "error: the tests need Node 20 or later, with npm" >&2; return 1; }
once node-modules-1 npm install --silent --prefix "$TOOLS/node" typescript@5.9 @types/node@20 playwright-core@1.66.1
once react-1 npm install --silent --prefix "$TOOLS/node" react@18 react-test-renderer@18 @types/react@18
export NODE_PATH=$TOOLS/node/node_modules PATH=$TOOLS/node/node_modules/.bin:$PATH
