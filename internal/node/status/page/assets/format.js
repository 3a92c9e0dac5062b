// Numbers as people read them.

export const count = (n) => n.toLocaleString('en-US');

export function bytes(n) {
  const power = Math.min(Math.floor(Math.log10(Math.max(n, 1)) / 3), 4);
  return `${Number((n / 1000 ** power).toPrecision(3))} ${['B', 'kB', 'MB', 'GB', 'TB'][power]}`;
}

export const rate = (n) => `${bytes(n)}/s`;

// clock writes seconds as 4:05 or 1:04:05.
export function clock(seconds) {
  const s = Math.round(Math.abs(seconds)), two = (n) => String(Math.floor(n)).padStart(2, '0');
  return s < 3600 ? `${Math.floor(s / 60)}:${two(s % 60)}` : `${Math.floor(s / 3600)}:${two(s / 60 % 60)}:${two(s % 60)}`;
}

export function between(from, to) {
  const ms = Math.max(Date.parse(to) - Date.parse(from), 0);
  return ms < 1000 ? `${ms} ms` : ms < 60000 ? `${(ms / 1000).toFixed(1)} s` : clock(ms / 1000);
}
