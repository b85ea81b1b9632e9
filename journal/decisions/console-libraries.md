# The console's plots, editor and state

## Problem

The console drew its own SVG and edited in a `textarea`. Odds-ratio ticks were placed at round logarithms and
labelled with two digits, so an axis read 0.95, 1.0, 1.1, 1.1. Plots had no axis titles, shrank to unreadable text
at 375 px, and were chosen by column names, so a group named `rate` broke them. Each handler switched the buttons
itself, so a result stayed exportable after an edit, and "Run on epoch N" paid for the old text.

## Libraries

They had to come from Maven, need no bundler, and run without `unsafe-inline` or `unsafe-eval`.

| option | outcome |
|---|---|
| Observable Plot | the first choice for statistical plots; we could resolve no Maven artifact of it |
| D3 7.9 (280 kB) | not tried: it has scales and axes, but legends, tooltips and layout would still be our code |
| Chart.js 4.6 (226 kB) | chosen: it draws on a canvas, so the policy needs no exception, and tests can read its ticks |
| CodeMirror 6 | not tried: it is many packages with bare imports, which need a bundler or an inline import map |
| Ace 1.44 (475 kB) | chosen: one script, and with `useStrictCSP` its styles are a file |

The WebJars have 14 MB, so the build unpacks only the files that the page loads.

Chart.js has no error bars; an interval is a floating bar. Its logarithmic ticks are meant for decades, so ratio
axes get their own list of round values, which a seeded test checks from 0.3% to a factor of 20,000 around 1.

A survival curve joins the intervals' ends with straight lines. Steps would claim that nobody dies inside an interval.

## State

One function derives every button from the editor's text, the last dry run and the shown result. A result is
another query's as soon as the text differs. Comparing query ids would spare a comment edit the mark, but would leave
the old result unmarked until the dry run returns, and for ever without a connection.

## What failed

- Ace started a `blob:` worker although `useWorker` was false: it applies options in order, and `mode` came first.
  It also loaded an image that we had not unpacked. Only the test of the browser's log showed either.
- Repeating a submission until the gateway is back is safe for the ledger, but could pay for text that the user
  had edited meanwhile. It is repeated only while the text is unchanged.
- The connection notice was `position: sticky`, so it moved the page by more than a button's height. A dry run fails
  300 ms after a budget change, about when `ConsoleTest` clicks Run, and one of three full runs timed out. We suspected
  a refusal by the restarted gateway, or a disabled button; 60 restarts showed neither. With clicks timed near the
  failing request, 1 of 30 reached the editor, 2 ms after the notice. It is now `position: fixed`, and a test holds
  the mouse button down until it appears.

## Tables

Columns used to be the union of the released fields, so a fully suppressed result had none. A list of columns
stored in each result would not cover results that are already stored. They follow from the query's text instead.
