# Microsoft's emulator of Azure's blobs.
once azurite-3.37.0 npm install --silent --prefix "$TOOLS/azurite" azurite@3.37.0
export AZURITE_BLOB=$TOOLS/azurite/node_modules/.bin/azurite-blob
