// The query reference, rendered from the manual's own page.

import { sendRequest } from "./api.js";
import { getElement } from "./dom.js";
import { marked } from "./lib/marked/marked.esm.js";

export async function loadReference() {
  const article = getElement("reference-text");
  if (article.hasChildNodes()) {
    return;
  }
  // The page is part of the gateway's build, and contains no user's text.
  article.innerHTML = marked.parse((await sendRequest("/console/queries.md")).text);
  const headings = [...article.querySelectorAll("h2, h3")];
  for (const link of article.querySelectorAll("a")) {
    const heading = headings.find(
      (candidate) => formatAnchor(candidate) === link.getAttribute("href"),
    );
    if (heading) {
      link.href = "#reference";
      link.onclick = (event) => {
        event.preventDefault();
        heading.scrollIntoView();
      };
    } else {
      // The gateway serves no other page of the manual.
      link.replaceWith(...link.childNodes);
    }
  }
}

function formatAnchor(heading) {
  return `#${heading.textContent
    .toLowerCase()
    .replace(/[^\w -]/g, "")
    .replaceAll(" ", "-")}`;
}
