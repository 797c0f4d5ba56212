// How numbers and names are written.

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const GROUPED = new Intl.NumberFormat("en", { maximumFractionDigits: 3 });

export const compact = COMPACT.format;
export const grouped = GROUPED.format;
export const percent = (share) => `${Math.round(share * 100)}%`;
export const cores = (cost) => `${(cost * 1000).toFixed(1)} mCPU`;

export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  return ms < 120_000 ? `${Number((ms / 1000).toFixed(1))} s` : `${Math.round(ms / 60_000)} min`;
}

export function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log2(count || 1) / 10));
  return `${Number((count / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** Of a long list, only the first few. */
export const some = (names) => names.slice(0, 3).join(", ") + (names.length > 3 ? ` and ${names.length - 3} more` : "");

/** Puts w2 before w10. */
export const byName = new Intl.Collator("en", { numeric: true }).compare;
