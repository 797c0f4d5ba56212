// The bar above every page, and the banner that says when the page can't be trusted.

import { useToken } from "../lib/api.js";
import { cluster } from "../lib/cluster.js";
import { diagnose, isBehind, toneOf, worstState } from "../lib/diagnosis.js";
import { h, patch } from "../lib/dom.js";
import { duration, grouped } from "../lib/format.js";

export function drawHeader(current) {
  const { status, error, demo } = cluster;
  const link = (page, text) => h("a", { href: `#/${page}`, "aria-current": page === current && "page" }, text);
  const state = error ? "disconnected" : status ? worstState(status) : "connecting";
  patch(
    document.querySelector("header"),
    h("span.brand", h("img", { src: "console/icon.svg", width: 24, alt: "" }), "Freshet"),
    h("nav", demo && [link("board", demo.title), link("map", "Map")], link("cluster", "Cluster"), link("views", "Views"), link("sql", "SQL")),
    status && h("span.faint", `epoch ${grouped(status.visible_epoch)} on gateway ${status.gateway}`),
    h(`span.pill.${toneOf(state)}`, { id: "state" }, state),
  );
  patch(document.querySelector("#banner"), banner());
}

export function drawFault(error) {
  document.querySelector("#state")?.replaceWith(h("span.pill.bad", { id: "state" }, "unknown"));
  patch(document.querySelector("#banner"), h("p.bad", h("b", "This page can't be drawn, so what you see is old."), error.message));
}

function banner() {
  const { status, error, heardAt } = cluster;
  if (error?.status === 401 || error?.status === 403) return tokenForm(error);
  if (error) {
    const age = status && ` What you see is ${duration(Date.now() - heardAt)} old.`;
    return h("p.bad", h("b", "Disconnected."), "The gateway does not answer.", age, " Trying again.");
  }
  if (status && isBehind(status)) {
    return h("p.warn", h("b", `Results are ${duration(status.lag_ms)} behind.`), diagnose(status));
  }
  if (status && worstState(status) === "unavailable") return h("p.bad", diagnose(status));
}

function tokenForm(refusal) {
  const onsubmit = (event) => {
    event.preventDefault();
    useToken(event.target.elements.token.value.trim());
  };
  return h(
    "form.warn",
    { onsubmit },
    h("b", "The console needs an administrator's token."),
    h("input", { name: "token", type: "password", "aria-label": "Token" }),
    h("button.primary", "Connect"),
    h("span.faint", ` It said: ${refusal.message}.`),
  );
}
