# A browser for the console. Set CHROMIUM to use your own.
if [ -z "${CHROMIUM:-}" ] && ! CHROMIUM=$(PATH=/usr/bin command -v chromium); then
    once chromium from_debian chromium chromium-common
    # Its launcher, and libpulse, look for their other parts only under /usr.
    CHROMIUM=$TOOLS/debian/usr/lib/chromium/chromium
    LD_LIBRARY_PATH=$LD_LIBRARY_PATH:$TOOLS/debian/usr/lib/$(uname -m)-linux-gnu/pulseaudio
fi
export CHROMIUM
