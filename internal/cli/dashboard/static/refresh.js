// Keeps a visible page current without reloading it, and states its age whenever it is not.

const refreshIntervalMs = 3000;
// Longer than the server's query timeout, so that its answer tells an unavailable ledger from an unreachable dashboard.
const requestTimeoutMs = 15_000;
const staleAfterMs = 10_000;
const serviceUnavailable = 503;
const tooManyRequests = 429;

let loadedAt = Date.now();
let isPaused = false;
let isRequestPending = false;
/** Why the last refresh failed; empty after a success. */
let failure = "";

/**
 * Changes only the nodes that differ, so that the others keep their focus, selection and scroll position.
 * @param {ChildNode} current
 * @param {ChildNode} next
 */
function patchNode(current, next) {
  if (current.isEqualNode(next)) {
    return;
  }
  if (!(current instanceof Element && next instanceof Element && current.tagName === next.tagName)) {
    current.replaceWith(next);
    return;
  }
  next.toggleAttribute("open", current.hasAttribute("open"));
  for (const name of new Set([...current.getAttributeNames(), ...next.getAttributeNames()])) {
    const value = next.getAttribute(name);
    if (value === null) {
      current.removeAttribute(name);
    } else if (value !== current.getAttribute(name)) {
      current.setAttribute(name, value);
    }
  }
  const unmatched = [...next.childNodes];
  for (const child of [...current.childNodes]) {
    const match = unmatched.shift();
    if (match) {
      patchNode(child, match);
    } else {
      child.remove();
    }
  }
  current.append(...unmatched);
}

/**
 * Identifies a control even after its row or its section has moved.
 * @param {Element} control
 */
function getControlKey(control) {
  const heading = control.closest("section")?.querySelector("h2")?.textContent;
  return JSON.stringify([heading, control.getAttribute("href") ?? control.ariaLabel ?? control.textContent]);
}

/** @param {Document} next */
function patchPage(next) {
  const focused = document.activeElement;
  const focusedKey = focused?.closest("main") && getControlKey(focused);
  for (const selector of ["title", "main", "#updated"]) {
    const [currentPart, nextPart] = [document.querySelector(selector), next.querySelector(selector)];
    if (currentPart && nextPart) {
      patchNode(currentPart, nextPart);
    }
  }
  if (focused && focusedKey && !(focused.isConnected && getControlKey(focused) === focusedKey)) {
    const moved = [...document.querySelectorAll("main :is(a, button, summary, [tabindex])")].find((control) => getControlKey(control) === focusedKey);
    if (moved instanceof HTMLElement) {
      moved.focus({ preventScroll: true });
    }
  }
}

/**
 * @param {(page: Document) => void} preparePage
 * @returns {Promise<string>} The cause of a failure, or "".
 */
async function refreshPage(preparePage) {
  const response = await fetch(location.href, { headers: { "X-Refresh": "1" }, signal: AbortSignal.timeout(requestTimeoutMs) });
  const next = new DOMParser().parseFromString(await response.text(), "text/html");
  if (!next.querySelector("#updated")) {
    return response.status === tooManyRequests ? "The dashboard is busy." : "The dashboard does not answer.";
  }
  if (response.status === serviceUnavailable) {
    return "The ledger does not answer.";
  }
  preparePage(next);
  patchPage(next);
  loadedAt = Date.now();
  return "";
}

function showAge() {
  const ageS = Math.floor((Date.now() - loadedAt) / 1000);
  const hasFigures = document.querySelector("#updated time") !== null;
  const isStale = hasFigures && (failure !== "" || isPaused || ageS * 1000 >= staleAfterMs);
  document.body.classList.toggle("stale", isStale);
  const cause = !isStale ? "" : isPaused ? "Updates are paused." : failure || "Waiting for an update.";
  const status = document.querySelector("#staleness [role=status]");
  if (status && status.textContent !== cause) {
    status.textContent = cause; // A screen reader announces each assignment.
  }
  document.querySelector("#age")?.replaceChildren(ageS < 120 ? `${ageS} s` : `${Math.floor(ageS / 60)} min`);
}

/** @param {(page: Document) => void} preparePage Called with each new version of the page before it is shown. */
export function startRefreshing(preparePage) {
  const refreshIfVisible = async () => {
    if (!isPaused && !isRequestPending && !document.hidden) {
      isRequestPending = true;
      failure = await refreshPage(preparePage).catch(() => "The dashboard does not answer.");
      isRequestPending = false;
    }
    showAge();
  };
  setInterval(refreshIfVisible, refreshIntervalMs);
  setInterval(showAge, 1000);
  document.addEventListener("visibilitychange", refreshIfVisible);
  const pauseButton = document.querySelector("#pause");
  pauseButton?.removeAttribute("hidden");
  pauseButton?.addEventListener("click", () => {
    isPaused = !isPaused;
    pauseButton.textContent = isPaused ? "Resume" : "Pause";
    void refreshIfVisible();
  });
}
