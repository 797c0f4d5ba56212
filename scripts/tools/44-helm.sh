# Helm, which renders the chart.
install_helm() {
    if ! command -v micromamba >/dev/null; then
        echo "error: the tests need Helm. Install it, or micromamba." >&2
        return 1
    fi
    micromamba create --quiet --yes --root-prefix "$TOOLS/mamba" --prefix "$TOOLS/helm" \
        --override-channels --channel conda-forge kubernetes-helm
    ln -sf "$TOOLS/helm/bin/helm" "$TOOLS/bin/helm"
}
command -v helm >/dev/null || once helm install_helm
